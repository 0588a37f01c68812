# The count that viewers had is now only at a source that is held to be late, so a joiner takes the stray one.
mesh:
  links:
    - {between: [r1, r0], cost: 100, rtt: 14ms}
    - {between: [r3, r0], rtt: 14ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r3], guessed: true}
      - {name: spare, at: [r1], guessed: true}
viewers:
  - {at: [r0], join: 2.467s}
  - {at: [r3], join: 25.472s}
faults:
  - {do: renumber, sources: {name: main}, at: 15.945s, for: 8.527s}
  - {do: renumber, sources: {name: spare}, at: 16.538s}
