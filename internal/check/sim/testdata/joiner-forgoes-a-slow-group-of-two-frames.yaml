# Two frames take too long to show a backlog, and the old group holds up those that are owed.
mesh:
  links:
    - {between: [r1, r0], rtt: 6ms, jitter: 10ms}
    - {between: [r2, r1], rtt: 14ms}
    - {between: [r5, r2], rtt: 12ms}
channels:
  - path: news/one
    bitrate: 2.048kbit
    group: 2s
    frames: 2
    keyframe: 1
    sources:
      - {name: main, at: [r0]}
viewers:
  - {at: [r5], join: 18.186s}
faults:
  - {do: slow, links: [[r2, r1]], at: 5.627s, rate: 3.072kbit}
