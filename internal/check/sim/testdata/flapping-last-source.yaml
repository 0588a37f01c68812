# A damped source still plays when it is the last one.
mesh:
  links:
    - {between: [edge, left, a], rtt: 20ms}
    - {between: [edge, right, b], rtt: 20ms}
    - {between: [left, right], rtt: 20ms}
    - {between: [a, b], cost: 5, rtt: 20ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [a], guessed: true}
      - {name: spare, at: [b], cost: 1, skew: 200ms, guessed: true}
viewers:
  - {at: [edge], join: 1s, expect: main spare}
faults:
  - {do: drop, sources: {name: spare}, at: 8s, for: 1s}
  - {do: drop, sources: {name: spare}, at: 10s, for: 1s}
  - {do: drop, sources: {name: spare}, at: 12s, for: 1s}
  - {do: kill, sources: {name: main}, at: 18.5s}
