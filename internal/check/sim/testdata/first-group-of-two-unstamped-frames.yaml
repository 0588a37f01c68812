# Both frames of the first group reach the ingress at once. A viewer joins when the second group is whole.
mesh:
  links:
    - {between: [r2, r1], rtt: 14ms}
    - {between: [r3, r2], rtt: 14ms}
channels:
  - path: news/one
    bitrate: 2.048kbit
    group: 2s
    frames: 2
    keyframe: 1
    sources:
      - {name: spare, at: [r1], guessed: true, unstamped: true}
viewers:
  - {at: [r1], join: 1.11s}
  - {at: [r3], join: 3.134s}
