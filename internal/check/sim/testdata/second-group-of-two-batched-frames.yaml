# The subscription opens with an old group of two frames, and the next one's second frame is 0.7 s ahead of that.
mesh:
  links:
    - {between: [r1, r0], rtt: 18ms}
    - {between: [r3, r1], rtt: 2ms}
channels:
  - path: news/one
    bitrate: 2.048kbit
    group: 2s
    frames: 2
    keyframe: 1
    sources:
      - {name: spare, at: [r3], skew: 484ms, guessed: true, batch: 2}
viewers:
  - {at: [r0], join: 2.198s}
  - {at: [r3], join: 5.905s}
