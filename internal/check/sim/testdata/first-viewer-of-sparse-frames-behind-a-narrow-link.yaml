# The ingress has yet to time the gap between frames, and the first takes half a second on the link. That is no silence.
mesh:
  links:
    - {between: [r3, r2], rtt: 16ms}
    - {between: [r4, r3], rtt: 16ms}
channels:
  - path: news/one
    bitrate: 2.048kbit
    group: 2s
    frames: 2
    keyframe: 1
    sources:
      - {name: main, at: [r4]}
      - {name: spare, at: [r3]}
viewers:
  - {at: [r2], join: 2.288s}
faults:
  - {do: slow, links: [[r3, r2]], at: 475ms, rate: 4.56kbit}
