# Failovers pin no memory: feeds and groups are counted afterwards.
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
  - {at: [edge], join: 1s}
faults:
  - {do: drop, sources: {role: both}, separately: true, at: 5s, for: 1s..5s, every: 5s..7s, until: 305s}
