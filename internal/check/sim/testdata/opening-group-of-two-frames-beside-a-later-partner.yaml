# The first group, of two frames, is whole when the ingress asks for it. The source's next group dates it, since the partner's lead is no measure of its own.
mesh:
  links:
    - {between: [r3, r2], rtt: 8ms}
    - {between: [r4, r2], rtt: 12ms}
    - {between: [r1, r4], rtt: 12ms}
channels:
  - path: news/one
    bitrate: 2.048kbit
    group: 2s
    frames: 2
    keyframe: 1
    sources:
      - {name: main, at: [r4], skew: 79ms, guessed: true}
      - {name: spare, at: [r3], skew: 495ms}
viewers:
  - {at: [r1], join: 2.921s}
  - {at: [r4], join: 1.964s}
