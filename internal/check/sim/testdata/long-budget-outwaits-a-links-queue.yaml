# A backlog waits over 4 s at a link, and is still within the viewer's budget.
mesh:
  links:
    - {between: [r1, r0], rtt: 22ms}
channels:
  - path: news/one
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r1]}
viewers:
  - {at: [r0], join: 8.306s, budget: 10s}
faults:
  - {do: slow, sources: {name: main}, at: 11.436s, for: 24.765s}
  - {do: slow, links: [[r1, r0]], at: 1.331s, rate: 70.986kbit}
