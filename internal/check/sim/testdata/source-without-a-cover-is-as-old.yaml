# A source that is not yet steady has no cover. Beside one that has, its long frame still counts towards its age.
mesh:
  links:
    - {between: [r4, r1], free: true, rtt: 2ms}
    - {between: [r6, r4]}
channels:
  - path: news/one
    bitrate: 2.048kbit
    group: 2s
    frames: 2
    keyframe: 1
    sources:
      - {name: main, at: [r6], url: true}
      - {name: spare, at: [r1], cost: 1, skew: 498ms}
      - {name: third, at: [r4], guessed: true}
viewers:
  - {at: [r6], join: 1.103s}
  - {at: [r1], join: 5.104s}
faults:
  - {do: exit, sources: {name: main}, at: 4.631s, for: 16.619s}

