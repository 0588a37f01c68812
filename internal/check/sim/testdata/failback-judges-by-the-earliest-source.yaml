# One source lags a little. Failback must not admit another that failover would drop as later than the earliest.
mesh:
  links:
    - {between: [r1, r0], cost: 2, rtt: 10ms, jitter: 2ms}
    - {between: [r2, r0], cost: 5, rtt: 2ms, jitter: 2ms}
    - {between: [r3, r0], free: true, rtt: 8ms, jitter: 2ms}
    - {between: [r5, r2], rtt: 10ms, jitter: 2ms}
    - {between: [r2, r3], free: true, jitter: 2ms}
    - {between: [r2, r1], rtt: 2ms, jitter: 2ms}
channels:
  - path: news/one
    group: 500ms
    frames: 10
    sources:
      - {name: main, at: [r3], skew: 395ms, guessed: true}
      - {name: spare, at: [r1], skew: 286ms, guessed: true}
      - {name: third, at: [r0], guessed: true}
viewers:
  - {at: [r5], join: 1.863s}
faults:
  - {do: lag, sources: {name: main}, at: 10.821s, by: 540ms}
