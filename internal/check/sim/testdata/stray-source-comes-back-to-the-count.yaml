# A source that was astray has the channel's numbers again, and joiners are told so.
mesh:
  links:
    - {between: [r1, r0], rtt: 6ms}
    - {between: [r2, r1], cost: 5, rtt: 16ms}
    - {between: [r0, r2], rtt: 32ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r0], guessed: true}
      - {name: spare, at: [r1], guessed: true}
      - {name: third, at: [r0], guessed: true}
viewers:
  - {at: [r2], join: 2.673s}
  - {at: [r0], join: 24.763s}
faults:
  - {do: renumber, sources: {name: third}, at: 8.007s, offset: 30000000}
  - {do: renumber, sources: {name: spare}, at: 11.488s, for: 2.998s}
  - {do: slow, sources: {name: main}, at: 11.488s, for: 19.444s}
  - {do: renumber, sources: {name: main}, at: 16.097s}
