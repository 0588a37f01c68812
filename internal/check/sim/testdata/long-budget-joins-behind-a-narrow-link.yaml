# A joiner behind a narrow link starts on the newest whole group, however long its budget.
mesh:
  links:
    - {between: [r1, r0], rtt: 18ms}
    - {between: [r2, r0], rtt: 28ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 1s
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r1]}
viewers:
  - {at: [r2], join: 433ms, budget: 10s}
  - {at: [r0], join: 21.102s, leave: 24.72s}
faults:
  - {do: power-off, relays: [r2], at: 13.224s, for: 2.189s}
  - {do: slow, links: [[r1, r0]], at: 1.747s, rate: 37.964kbit}
