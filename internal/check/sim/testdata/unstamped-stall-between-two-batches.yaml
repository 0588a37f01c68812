# A first group that is one batch, a stall and another batch has no length.
mesh:
  links:
    - {between: [r3, r1], free: true, rtt: 12ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r1], guessed: true, unstamped: true, batch: 2, jitter: 35ms}
viewers:
  - {at: [r3], join: 2.659s}
  - {at: [r1], join: 21.749s}
faults:
  - {do: lag, sources: {name: main}, at: 10.463s, then: jump, by: 10.357s}
  - {do: power-off, relays: [r1], at: 12.133s, for: 1.35s}
