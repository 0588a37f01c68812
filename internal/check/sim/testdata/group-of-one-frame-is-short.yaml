# A source exits just after a group's first frame, which has no length to judge by.
mesh:
  links:
    - {between: [r2, r0], rtt: 6ms}
    - {between: [r3, r0], rtt: 18ms}
channels:
  - path: news/one
    frames: 20
    sources:
      - {name: main, at: [r2], cost: 1, guessed: true}
      - {name: spare, at: [r3], cost: 1, guessed: true, unstamped: true}
viewers:
  - {at: [r0], join: 2.198s}
  - {at: [r2], join: 18.289s}
faults:
  - {do: exit, sources: {name: main}, at: 13.471s, for: 443ms}
  - {do: exit, sources: {name: main}, at: 26.098s, for: 2.466s}
