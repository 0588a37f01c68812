# The edge saw one group before the outage, and the new ingress none.
mesh:
  links:
    - {between: [r1, r0], cost: 5, rtt: 28ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: spare, at: [r0], guessed: true}
viewers:
  - {at: [r1], join: 1.861s}
faults:
  - {do: power-off, relays: [r0], at: 3.908s, for: 2.272s}
  - {do: slow, sources: {name: spare}, at: 5.475s, for: 11.137s}
  - {do: power-off, relays: [r0], at: 8.237s, for: 7.025s}
