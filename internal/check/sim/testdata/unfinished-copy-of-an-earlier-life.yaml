# The copy that an earlier connection left open is no group on its way, and does not put off the signal.
mesh:
  links:
    - {between: [r1, r0], rtt: 8ms, jitter: 10ms}
    - {between: [r2, r0], free: true, rtt: 4ms, jitter: 10ms}
    - {between: [r3, r0], cost: 100, rtt: 14ms, jitter: 10ms}
    - {between: [r4, r0], rtt: 14ms, jitter: 10ms}
    - {between: [r5, r3], rtt: 2ms, jitter: 10ms}
    - {between: [r2, r1], rtt: 12ms, jitter: 10ms}
    - {between: [r1, r3], cost: 2, rtt: 6ms, jitter: 10ms}
    - {between: [r5, r1], rtt: 16ms, jitter: 10ms}
channels:
  - path: news/one
    tracks: [video, audio]
    frames: 20
    sources:
      - {name: main, at: [r5], guessed: true, unstamped: true, batch: 5}
viewers:
  - {at: [r0], join: 1.08s}
  - {at: [r3], join: 14.041s, budget: 10s}
faults:
  - {do: slow, links: [[r5, r3]], at: 14.02s, for: 3.99s, by: 213ms}
  - {do: drop, sources: {name: main}, at: 23.986s, for: 1.441s}
  - {do: drop, sources: {name: main}, at: 28.773s, for: 4.437s}
  - {do: drain, relays: [r5], at: 19.895s, for: 677ms}
