# The cheaper source trails by 482 ms, and its groups are still fresh. A short budget must not have it dropped and taken back in turn.
mesh:
  links:
    - {between: [r1, r0], rtt: 14ms}
    - {between: [r2, r0], cost: 100, rtt: 4ms}
    - {between: [r3, r1]}
channels:
  - path: news/one
    tracks: [video, audio]
    frames: 20
    sources:
      - {name: main, at: [r1], skew: 482ms, batch: 5, jitter: 35ms}
      - {name: spare, at: [r2], jitter: 10ms}
viewers:
  - {at: [r0], join: 441ms, budget: 3s}
