# One source's clean exit is a failover, and its short last group is not delivered.
# The channel ends only when the other finishes too.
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
  - {at: [edge], join: 1s, expect: main spare ended}
faults:
  - {do: exit, sources: {name: main}, at: 10.7s}
  - {do: exit, sources: {name: spare}, at: 20.19s}
