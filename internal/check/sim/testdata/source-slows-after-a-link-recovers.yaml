# The source in use slows, 3 s after a link that both routes cross has recovered.
mesh:
  links:
    - {between: [r3, r2], rtt: 16ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r3]}
      - {name: spare, at: [r2], batch: 10}
viewers:
  - {at: [r2], join: 2.793s}
faults:
  - {do: move, sources: {name: spare}, at: 15.21s, to: r3}
  - {do: slow, links: [[r2, r3]], at: 15.928s, for: 3.411s, rate: 2.56kbit}
  - {do: slow, sources: {name: spare}, at: 22.152s, for: 9.343s}
