# An edge that restarts has no history, but the ingress has heard from another that main is astray.
mesh:
  links:
    - {between: [edge, other, a], rtt: 20ms}
    - {between: [other, b], rtt: 20ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [a], guessed: true}
      - {name: spare, at: [b], cost: 1, skew: 200ms, guessed: true}
viewers:
  - {at: [edge], join: 1s, expect: main spare}
  - {at: [other], join: 1s, expect: main spare}
faults:
  - {do: renumber, sources: {name: main}, at: 10.5s, offset: 5000000}
  - {do: power-off, relays: [edge], at: 30s, for: 9s}
