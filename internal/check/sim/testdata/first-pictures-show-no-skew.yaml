# Both sources send their latest picture when first asked. That says nothing of their skew.
mesh:
  links:
    - {between: [r5, r0], rtt: 8ms}
channels:
  - path: news/one
    bitrate: 2.048kbit
    group: 1s
    frames: 1
    keyframe: 1
    sources:
      - {name: main, at: [r0], skew: 478ms, guessed: true}
      - {name: spare, at: [r5], cost: 2, guessed: true}
viewers:
  - {at: [r5], join: 2.721s}
