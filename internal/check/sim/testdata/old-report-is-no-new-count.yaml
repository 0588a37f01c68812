# The source finishes and comes back. A detour, whose link has just been cut, reports a group from before the end.
mesh:
  links:
    - {between: [r2, r0], rtt: 16ms}
    - {between: [r3, r0], rtt: 2ms}
    - {between: [r4, r0], cost: 5, rtt: 10ms}
    - {between: [r2, r4]}
    - {between: [r4, r1], rtt: 4ms}
    - {between: [r2, r3], rtt: 20ms}
channels:
  - path: news/one
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r2], skew: 316ms}
viewers:
  - {at: [r0], join: 1.746s}
  - {at: [r1], join: 12.523s, leave: 19.805s}
faults:
  - {do: cut, links: [[r2, r4]], at: 16.749s}
  - {do: exit, sources: {name: main}, at: 16.803s, for: 642ms}
