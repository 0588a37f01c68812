# No path can carry the channel. Groups that fit come from one source, and not from each in turn.
mesh:
  links:
    - {between: [r2, r0], rtt: 10ms}
    - {between: [r3, r0], rtt: 6ms}
    - {between: [r4, r2], rtt: 4ms}
    - {between: [r5, r0], rtt: 4ms}
    - {between: [r6, r1], rtt: 2ms}
    - {between: [r7, r4], rtt: 8ms}
    - {between: [r7, r2], rtt: 2ms}
channels:
  - path: news/one
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r4]}
      - {name: spare, at: [r5], batch: 2}
viewers:
  - {at: [r3], join: 1.695s}
  - {at: [r6], join: 21.931s}
faults:
  - {do: slow, links: [[r0, r3]], at: 10.503s, rate: 36.864kbit}
