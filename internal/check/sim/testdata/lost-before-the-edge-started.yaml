# Not even the edge saw the source that was killed, but the other's ingress did.
mesh:
  links:
    - {between: [edge, a], rtt: 20ms}
    - {between: [edge, b], rtt: 20ms}
    - {between: [a, b], rtt: 20ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [a], guessed: true}
      - {name: spare, at: [b], cost: 1, guessed: true}
viewers:
  - {at: [edge], join: 10s, expect: spare unavailable}
faults:
  - {do: kill, relays: [edge], at: 3s, for: 5s}
  - {do: kill, sources: {name: main}, at: 5s}
  - {do: exit, sources: {name: spare}, at: 20s}
