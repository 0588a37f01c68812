# The only relay restarts as the earlier source dies, so not even routing knows of it.
mesh:
  links:
    - {between: [edge, a], rtt: 20ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [a], guessed: true}
      - {name: spare, at: [a], cost: 1, skew: 400ms, guessed: true}
viewers:
  - {at: [a], join: 8s}
  - {at: [edge], join: 12.2s}
faults:
  - {do: kill, sources: {name: main}, at: 6s}
  - {do: kill, relays: [a], at: 6s, for: 1s}
  - {do: kill, relays: [edge], at: 6s, for: 1s}
