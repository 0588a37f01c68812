# Once viewers have been renumbered to a count, a joiner is not told that it is astray.
mesh:
  links:
    - {between: [r1, r0], rtt: 34ms}
    - {between: [r2, r1], rtt: 2ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r2], guessed: true}
      - {name: spare, at: [r0], guessed: true}
viewers:
  - {at: [r0], join: 772ms}
  - {at: [r2], join: 28.451s}
faults:
  - {do: renumber, sources: {name: spare}, at: 15.201s, offset: 60000000}
  - {do: renumber, sources: {name: main}, at: 15.805s, offset: 115000000}
