# The first frame waited for the ingress to ask, and the last came live. A viewer joins just before the second group is whole.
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
  - {at: [r1], join: 864ms}
  - {at: [r3], join: 2.977s}
