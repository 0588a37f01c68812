# Traffic leaves a draining relay without a change of source.
mesh:
  links:
    - {between: [edge, left, a], rtt: 20ms}
    - {between: [edge, right], cost: 2, rtt: 20ms}
    - {between: [right, a], rtt: 20ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [a], guessed: true}
viewers:
  - {at: [edge], join: 1s, expect: main}
faults:
  - {do: drain, relays: [left], at: 10.7s, for: 10s}
