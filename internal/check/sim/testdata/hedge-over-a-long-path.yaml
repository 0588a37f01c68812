# A hedge's request takes 0.7 s to be answered. Reports that cross it tell of whole groups, but nothing has been shed.
mesh:
  links:
    - {between: [r1, r0], rtt: 22ms}
    - {between: [r2, r0], rtt: 16ms}
    - {between: [r3, r0], cost: 5, rtt: 22ms, jitter: 2ms}
channels:
  - path: news/one
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r3]}
      - {name: spare, at: [r1]}
viewers:
  - {at: [r2], join: 2.16s}
faults:
  - {do: omit, sources: {name: spare, track: video}, at: 10.414s}
  - {do: cut, links: [[r0, r2]], at: 22.025s, for: 3.706s}
  - {do: slow, links: [[r2, r0]], at: 22.412s, for: 22.044s, by: 334ms}
