# Many routes to a source that has left are dropped one by one. The loss of the primary must not make all the others primary for a step.
mesh:
  links:
    - {between: [r1, r0], free: true, jitter: 10ms}
    - {between: [r2, r0], rtt: 10ms, jitter: 10ms}
    - {between: [r3, r1], rtt: 14ms, jitter: 10ms}
    - {between: [r4, r3], cost: 100, rtt: 2ms, jitter: 10ms}
    - {between: [r5, r3], rtt: 16ms, jitter: 10ms}
    - {between: [r3, r2], cost: 100, rtt: 2ms, jitter: 10ms}
    - {between: [r2, r5], cost: 2, rtt: 6ms, jitter: 10ms}
    - {between: [r2, r4], jitter: 10ms}
    - {between: [r0, r4], cost: 5, rtt: 4ms, jitter: 10ms}
    - {between: [r1, r5], free: true, rtt: 2ms, jitter: 10ms}
    - {between: [r4, r5], rtt: 4ms, jitter: 10ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    listed: true
    sources:
      - {name: main, at: [r3], batch: 50, jitter: 35ms}
viewers:
  - {at: [r2], join: 261ms}
  - {at: [r0], join: 7.837s}
faults:
  - {do: lag, sources: {name: main}, at: 13.09s, by: 3.079s}
  - {do: reprice, links: [[r4, r0]], at: 13.09s, for: 2.592s}
  - {do: exit, sources: {name: main}, at: 24.277s, for: 4.995s}
