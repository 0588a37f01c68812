# Only the relay between them saw the source that was killed.
mesh:
  links:
    - {between: [edge, mid, b], rtt: 20ms}
    - {between: [mid, a], rtt: 20ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [a], guessed: true}
      - {name: spare, at: [b], cost: 1, guessed: true}
viewers:
  - {at: [edge], join: 12s, expect: spare unavailable}
faults:
  - {do: kill, sources: {name: main}, at: 5s}
  - {do: kill, relays: [edge], at: 7s, for: 1s}
  - {do: kill, relays: [b], at: 7s, for: 1s}
  - {do: exit, sources: {name: spare}, at: 20s}
