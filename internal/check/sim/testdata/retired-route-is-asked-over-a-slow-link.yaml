# The link returns with a round trip of 1.1 s, and the route is asked just before it would be dropped.
mesh:
  links:
    - {between: [r1, r0], rtt: 28ms}
    - {between: [r2, r1], rtt: 26ms}
channels:
  - path: news/one
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r0], guessed: true}
      - {name: spare, at: [r2], guessed: true}
viewers:
  - {at: [r1], join: 1.211s}
faults:
  - {do: kill, sources: {name: spare}, at: 9.592s}
  - {do: slow, links: [[r1, r0]], at: 9.587s, for: 8.939s, by: 398ms}
  - {do: power-off, relays: [r0], at: 9.587s, for: 391ms}
  - {do: slow, links: [[r1, r0]], at: 11.973s, for: 435ms, by: 158ms}
