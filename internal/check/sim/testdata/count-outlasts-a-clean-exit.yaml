# A source that has just left may be back with the same numbers, so nothing is renumbered at once.
mesh:
  links:
    - {between: [r2, r0], rtt: 22ms}
    - {between: [r3, r0], free: true, rtt: 10ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r3], guessed: true}
      - {name: spare, at: [r2], guessed: true}
viewers:
  - {at: [r2], join: 12.383s}
faults:
  - {do: exit, sources: {name: spare}, at: 20.191s}
  - {do: renumber, sources: {name: main}, at: 14.389s}
