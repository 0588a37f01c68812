# No relay can tell this from one count with a spare that is 4 s late, so it is late for good before it is served.
mesh:
  links:
    - {between: [edge, a], rtt: 20ms}
    - {between: [edge, b], rtt: 20ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [a], guessed: true}
      - {name: spare, at: [b], cost: 1, guessed: true}
viewers:
  - {at: [edge], join: 15s, expect: main unavailable skip spare}
faults:
  - {do: renumber, sources: {name: main}, at: 5.5s}
  - {do: renumber, sources: {name: spare}, at: 9.5s}
  - {do: kill, sources: {name: main}, at: 30s}
