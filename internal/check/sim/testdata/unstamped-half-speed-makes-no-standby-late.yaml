# Counted back from its jump by the period that it had at half speed, the standby would be 4 s late.
mesh:
  links:
    - {between: [r2, r0], free: true, rtt: 6ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r2], cost: 2, skew: 154ms, guessed: true, unstamped: true}
      - {name: spare, at: [r0], cost: 2, skew: 369ms, guessed: true, jitter: 35ms}
viewers:
  - {at: [r2], join: 1.768s}
faults:
  - {do: slow, sources: {name: main}, at: 12.447s, for: 15.336s, then: jump}
  - {do: kill, relays: [r2], at: 12.468s, for: 531ms}
