# A source of whole groups slows before its gaps are known, so half a group comes when it is due. The link slows just then.
mesh:
  links:
    - {between: [r2, r1], rtt: 8ms}
    - {between: [r3, r2], rtt: 10ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r1], skew: 35ms}
      - {name: spare, at: [r2], batch: 50}
viewers:
  - {at: [r3], join: 3.951s}
faults:
  - {do: slow, sources: {name: spare}, at: 3.977s, for: 3.389s}
  - {do: slow, links: [[r2, r3]], at: 5.993s, for: 1.937s, by: 338ms}
