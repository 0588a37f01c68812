# A link with just room for a source of whole groups must not go on leaving them out after one was lost.
mesh:
  links:
    - {between: [r1, r0], rtt: 16ms}
    - {between: [r2, r0], rtt: 34ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r0], batch: 20}
viewers:
  - {at: [r1], join: 227ms}
faults:
  - {do: truncate, sources: {name: main}, at: 11.445s, finish: true}
  - {do: slow, links: [[r1, r0]], at: 4.859s, rate: 28.953kbit}
