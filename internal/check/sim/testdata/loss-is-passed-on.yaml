# The edge and the last ingress link up before either hears from the relay that saw the loss.
mesh:
  links:
    - {between: [edge, b, a], rtt: 20ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [a], guessed: true}
      - {name: spare, at: [b], cost: 1, guessed: true}
viewers:
  - {at: [edge], join: 10s, expect: spare unavailable}
faults:
  - {do: kill, sources: {name: main}, at: 5s}
  - {do: cut, links: [[a, b]], at: 7s, for: 5s}
  - {do: kill, relays: [edge], at: 7s, for: 1s}
  - {do: kill, relays: [b], at: 7s, for: 1s}
  - {do: exit, sources: {name: spare}, at: 20s}
