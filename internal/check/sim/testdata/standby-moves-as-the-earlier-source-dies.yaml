# The standby moves to another ingress just before the earlier source dies. That ingress is never told its lag, so it must not say that there is none.
mesh:
  links:
    - {between: [r1, r0], rtt: 4ms}
    - {between: [r3, r1], rtt: 2ms}
    - {between: [r4, r1], rtt: 10ms}
    - {between: [r5, r1], rtt: 6ms}
channels:
  - path: news/one
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r3]}
      - {name: spare, at: [r0], skew: 467ms}
viewers:
  - {at: [r5], join: 2.154s}
  - {at: [r0], join: 8.173s}
faults:
  - {do: kill, sources: {name: main}, at: 4.381s, for: 6.119s}
  - {do: move, sources: {name: spare}, at: 3.99s, for: 232ms, to: r4}
