# Three sources' routes change several times in a second. Those that are left behind get no updates.
mesh:
  links:
    - {between: [r1, r0], rtt: 10ms, jitter: 2ms}
    - {between: [r2, r1], rtt: 8ms, jitter: 2ms}
    - {between: [r3, r0], rtt: 10ms, jitter: 2ms}
    - {between: [r4, r0], cost: 2, rtt: 8ms, jitter: 2ms}
    - {between: [r5, r2], rtt: 10ms, jitter: 2ms}
    - {between: [r7, r6], cost: 100, rtt: 8ms, jitter: 2ms}
    - {between: [r2, r3], free: true, rtt: 4ms, jitter: 2ms}
    - {between: [r3, r1], cost: 2, rtt: 10ms, jitter: 2ms}
    - {between: [r6, r0], rtt: 6ms, jitter: 2ms}
    - {between: [r2, r0], free: true, rtt: 10ms, jitter: 2ms}
    - {between: [r6, r1], rtt: 6ms, jitter: 2ms}
    - {between: [r1, r4], rtt: 8ms, jitter: 2ms}
    - {between: [r7, r1], rtt: 6ms, jitter: 2ms}
    - {between: [r3, r4], cost: 2, rtt: 4ms, jitter: 2ms}
    - {between: [r5, r4], rtt: 2ms, jitter: 2ms}
channels:
  - path: news/one
    tracks: [video, audio]
    group: 1s
    frames: 10
    sources:
      - {name: main, at: [r0], cost: 1, guessed: true, unstamped: true}
      - {name: spare, at: [r5], cost: 2, guessed: true}
      - {name: third, at: [r2], cost: 2, skew: 180ms, guessed: true, batch: 2}
viewers:
  - {at: [r4], join: 361ms}
  - {at: [r3], join: 22.936s}
  - {at: [r6], join: 22.888s}
faults:
  - {do: isolate, relays: [r0], at: 16.953s, for: 8.295s}
  - {do: isolate, relays: [r0, r3, r5, r2], at: 26.226s, for: 3.057s}
  - {do: kill, sources: {name: main}, at: 13.953s, for: 7.444s}
