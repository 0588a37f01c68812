# The first group had ended long before the track was asked for, which its two frames don't show.
mesh:
  links:
    - {between: [r1, r0], rtt: 4ms}
    - {between: [r3, r0], rtt: 2ms}
channels:
  - path: news/one
    bitrate: 2.048kbit
    group: 2s
    frames: 2
    keyframe: 1
    sources:
      - {name: spare, at: [r0], skew: 410ms, guessed: true}
viewers:
  - {at: [r1], join: 2.235s}
  - {at: [r3], join: 2.967s, budget: 3.5s}
