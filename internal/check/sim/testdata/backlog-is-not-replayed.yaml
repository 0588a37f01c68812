# Both sources stall. Their backlog is too old when it comes.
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
  - {at: [edge], join: 1s, expect: main unavailable skip main}
faults:
  - {do: stall, sources: {name: main}, at: 10.5s, for: 15s}
  - {do: stall, sources: {name: spare}, at: 10.5s, for: 15.5s}
