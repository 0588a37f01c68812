# A source without timestamps that is first seen steady while late has only an estimate for its lead.
mesh:
  links:
    - {between: [r1, r0], cost: 5, rtt: 10ms, jitter: 10ms}
    - {between: [r2, r1], rtt: 20ms, jitter: 10ms}
    - {between: [r3, r2], cost: 100, rtt: 2ms, jitter: 10ms}
    - {between: [r4, r2], rtt: 16ms, jitter: 10ms}
    - {between: [r4, r0], rtt: 2ms, jitter: 10ms}
    - {between: [r1, r4], rtt: 14ms, jitter: 10ms}
    - {between: [r1, r3], free: true, rtt: 20ms, jitter: 10ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r3], cost: 2, skew: 142ms, guessed: true, unstamped: true, jitter: 10ms}
      - {name: spare, at: [r2], skew: 405ms, guessed: true}
viewers:
  - {at: [r4], join: 262ms}
faults:
  - {do: lag, sources: {name: main}, at: 3.172s, by: 3.665s}
  - {do: exit, sources: {name: main}, at: 10.149s, for: 4.315s}
  - {do: exit, sources: {name: spare}, at: 7.944s, for: 9.286s}
