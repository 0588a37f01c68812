# A group that is reset, or finished early, comes whole from the standby.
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
  - {at: [edge], join: 1s, expect: main spare main spare main}
faults:
  - {do: truncate, sources: {name: main}, at: 10.7s}
  - {do: truncate, sources: {name: main}, at: 40.7s, finish: true}
