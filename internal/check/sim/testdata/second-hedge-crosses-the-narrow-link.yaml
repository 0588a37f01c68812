# The standby's copy takes a second on the edge's link. A second path to it would cross that link too.
mesh:
  links:
    - {between: [r1, r0], rtt: 4ms}
    - {between: [r2, r1], rtt: 8ms}
    - {between: [r3, r2], rtt: 10ms}
    - {between: [r4, r0], rtt: 14ms}
    - {between: [r5, r2], rtt: 10ms}
    - {between: [r3, r4], rtt: 14ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r5]}
      - {name: spare, at: [r1]}
viewers:
  - {at: [r5], join: 1.833s}
faults:
  - {do: stall, sources: {name: main}, at: 11.627s, for: 6.1s}
  - {do: slow, links: [[r5, r2]], at: 5.051s, rate: 92.504kbit}
