# A source that was killed may be back, so the other's clean exit is no end.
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
  - {at: [edge], join: 1s, expect: main spare unavailable skip main}
faults:
  - {do: kill, sources: {name: main}, at: 10.7s, for: 20s}
  - {do: exit, sources: {name: spare}, at: 15s}
