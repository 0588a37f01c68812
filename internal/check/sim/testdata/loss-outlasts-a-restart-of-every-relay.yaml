# Each relay in turn hears of the loss from a neighbour, so the last exit is no end.
mesh:
  links:
    - {between: [edge, mid, a], rtt: 20ms}
    - {between: [mid, b], rtt: 20ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [a], guessed: true}
      - {name: spare, at: [b], cost: 1, guessed: true}
viewers:
  - {at: [edge], join: 1s, expect: main spare unavailable}
faults:
  - {do: kill, sources: {name: main}, at: 10s}
  - {do: kill, relays: [edge], at: 15s, for: 1s}
  - {do: kill, relays: [b], at: 15s, for: 1s}
  - {do: kill, relays: [mid], at: 18s, for: 1s}
  - {do: kill, relays: [a], at: 20s, for: 1s}
  - {do: exit, sources: {name: spare}, at: 25s}
