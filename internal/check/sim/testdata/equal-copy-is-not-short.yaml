# One source takes longer over a first group, but has no more frames for it. That is no reason to leave the other.
mesh:
  links:
    - {between: [r2, r0], rtt: 4ms}
    - {between: [r3, r0], rtt: 4ms}
    - {between: [r4, r2], rtt: 10ms}
    - {between: [r7, r4], rtt: 6ms}
channels:
  - path: news/one
    bitrate: 2.048kbit
    group: 1s
    frames: 1
    keyframe: 1
    sources:
      - {name: main, at: [r3], guessed: true}
      - {name: spare, at: [r0], skew: 371ms, guessed: true}
viewers:
  - {at: [r7], join: 696ms}
  - {at: [r3], join: 1.798s}
