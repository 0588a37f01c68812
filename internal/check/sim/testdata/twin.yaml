# A second relay under the ingress's name takes nothing from it.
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
  - {at: [edge], join: 1s, expect: main}
faults:
  - {do: twin, relays: [a], at: 10.5s, for: 20s, to: edge}
