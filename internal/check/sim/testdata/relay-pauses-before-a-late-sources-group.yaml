# The viewer's relay pauses just before a lagging source ends a group. That pause explains the skip.
mesh:
  links:
    - {between: [r4, r1], rtt: 2ms}
    - {between: [r5, r4], rtt: 10ms}
channels:
  - path: news/one
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r1], skew: 383ms}
      - {name: spare, at: [r5]}
viewers:
  - {at: [r1], join: 8.451s, leave: 35.925s}
faults:
  - {do: lag, sources: {name: main}, at: 12.621s, by: 362ms}
  - {do: pause, relays: [r1], at: 35.646s, for: 28.871s}
