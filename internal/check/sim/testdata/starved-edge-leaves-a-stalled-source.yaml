# An edge that is short of CPU allows for its own silence each time that it wakes, and still notices the source's.
mesh:
  links:
    - {between: [edge, a], rtt: 80ms}
    - {between: [edge, b], rtt: 80ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [a], guessed: true}
      - {name: spare, at: [b], cost: 1, skew: 300ms, guessed: true}
viewers:
  - {at: [edge], join: 1s, expect: main spare}
faults:
  - {do: starve, relays: [edge], at: 10s, for: 20s, speed: 13%}
  - {do: stall, sources: {name: main}, at: 14.5s}
