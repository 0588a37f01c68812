# The first group of two frames is held back until the other source has finished the next.
mesh:
  links:
    - {between: [r1, r0], rtt: 18ms}
    - {between: [r2, r0], rtt: 8ms}
    - {between: [r3, r1], rtt: 14ms}
channels:
  - path: news/one
    bitrate: 2.048kbit
    group: 2s
    frames: 2
    keyframe: 1
    sources:
      - {name: main, at: [r2], guessed: true, batch: 2}
      - {name: spare, at: [r1], skew: 208ms, guessed: true, batch: 2}
viewers:
  - {at: [r3], join: 1.881s}
