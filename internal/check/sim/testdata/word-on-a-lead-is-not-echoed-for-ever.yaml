# The edge withdraws its word on the lead and gives it again, just as one source finishes. The two answers must not chase each other.
mesh:
  links:
    - {between: [r1, r0], rtt: 8ms}
    - {between: [r2, r1], rtt: 14ms}
    - {between: [r3, r1], rtt: 16ms}
    - {between: [r4, r1]}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r2], skew: 429ms, batch: 5}
      - {name: spare, at: [r1], jitter: 10ms}
viewers:
  - {at: [r0], join: 666ms}
  - {at: [r4], join: 16.836s, leave: 40.998s, budget: 3.5s}
faults:
  - {do: kill, relays: [r2], at: 13.531s, for: 7.516s}
