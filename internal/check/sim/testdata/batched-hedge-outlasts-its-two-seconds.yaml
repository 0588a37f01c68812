# A standby that sends in batches looks slow when the link begins to lag. It must not be given up just before its copy is whole.
mesh:
  links:
    - {between: [r2, r0], rtt: 12ms}
    - {between: [r4, r2], rtt: 12ms}
channels:
  - path: news/one
    frames: 20
    sources:
      - {name: main, at: [r0], skew: 416ms, batch: 10}
      - {name: spare, at: [r0]}
viewers:
  - {at: [r4], join: 50ms}
faults:
  - {do: slow, links: [[r2, r4]], at: 12.613s, for: 15.97s, by: 270ms}
  - {do: lag, sources: {name: spare}, at: 11.923s, by: 961ms}
