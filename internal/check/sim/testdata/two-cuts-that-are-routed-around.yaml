# Each cut sends the viewer to the standby, and it comes back by another path before the cut heals.
mesh:
  links:
    - {between: [r1, r0], rtt: 2ms}
    - {between: [r2, r1], rtt: 4ms}
    - {between: [r3, r0], rtt: 2ms}
    - {between: [r4, r2], rtt: 10ms}
    - {between: [r5, r1]}
    - {between: [r6, r4], rtt: 4ms}
    - {between: [r7, r5], rtt: 6ms}
    - {between: [r2, r7], rtt: 12ms}
    - {between: [r6, r3], rtt: 8ms}
channels:
  - path: news/one
    bitrate: 8.192kbit
    group: 500ms
    frames: 2
    keyframe: 1
    sources:
      - {name: main, at: [r4], skew: 119ms}
      - {name: spare, at: [r4]}
viewers:
  - {at: [r0], join: 1ms}
faults:
  - {do: cut-one-way, links: [[r0, r3]], at: 12.801s}
  - {do: cut-one-way, links: [[r1, r2]], at: 22.072s, for: 26.378s}
