# A viewer joins undeclared sources in their first groups, whose lengths say nothing of the skew. The standby is only ahead.
mesh:
  links:
    - {between: [r1, r0], rtt: 10ms}
    - {between: [r2, r1], rtt: 2ms}
    - {between: [r3, r2], rtt: 6ms}
    - {between: [r4, r0], rtt: 2ms}
    - {between: [r3, r4], rtt: 6ms}
channels:
  - path: news/one
    bitrate: 4.096kbit
    group: 500ms
    frames: 1
    keyframe: 1
    sources:
      - {name: main, at: [r3], guessed: true, unstamped: true}
      - {name: spare, at: [r1], skew: 369ms, guessed: true}
viewers:
  - {at: [r0], join: 308ms}
