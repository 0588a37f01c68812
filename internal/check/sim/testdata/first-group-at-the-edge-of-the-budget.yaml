# A starved ingress dates frames without timestamps a little late. A joiner's first
# group needs some of its budget to spare.
mesh:
  links:
    - {between: [r1, r0], rtt: 6ms, jitter: 10ms}
    - {between: [r2, r1], cost: 100, rtt: 6ms, jitter: 10ms}
    - {between: [r3, r0], cost: 100, rtt: 8ms, jitter: 10ms}
    - {between: [r4, r0], cost: 5, rtt: 6ms, jitter: 10ms}
    - {between: [r5, r1], free: true, rtt: 6ms, jitter: 10ms}
    - {between: [r6, r3], cost: 100, rtt: 8ms, jitter: 10ms}
    - {between: [r7, r4], cost: 5, rtt: 8ms, jitter: 10ms}
    - {between: [r6, r5], cost: 2, rtt: 10ms, jitter: 10ms}
channels:
  - path: news/one
    group: 500ms
    frames: 10
    sources:
      - {name: main, at: [r3], guessed: true, unstamped: true, batch: 5}
      - {name: spare, at: [r5], cost: 1, guessed: true, unstamped: true, batch: 10, jitter: 10ms}
      - {name: third, at: [r1], guessed: true, unstamped: true, batch: 2}
viewers:
  - {at: [r5], join: 1.336s}
  - {at: [r1], join: 27.251s}
faults:
  - {do: starve, relays: [r1], at: 12.169s, for: 19.409s, speed: 13%}
