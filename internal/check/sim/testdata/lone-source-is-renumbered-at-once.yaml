# No source is left that could go on with the old numbers, so viewers are told well before any signal is due.
mesh:
  links:
    - {between: [edge, a], rtt: 20ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [a], guessed: true}
viewers:
  - {at: [edge], join: 1s, expect: main renumbered unavailable}
faults:
  - {do: renumber, sources: {name: main}, at: 10.5s}
  - {do: kill, sources: {name: main}, at: 13s}
