# No edge saw main start from nothing, but its ingress did.
mesh:
  links:
    - {between: [edge, a], rtt: 20ms}
    - {between: [edge, b], rtt: 20ms}
    - {between: [other, a], rtt: 20ms}
    - {between: [other, b], rtt: 20ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [a], guessed: true}
      - {name: spare, at: [b], cost: 1, skew: 200ms, guessed: true}
viewers:
  - {at: [edge], join: 1s, expect: main spare}
faults:
  - {do: kill, relays: [edge], at: 10s, for: 3s}
  - {do: renumber, sources: {name: main}, at: 10.5s}
