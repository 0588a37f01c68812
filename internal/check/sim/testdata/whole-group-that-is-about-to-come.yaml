# The active source trails by 3 s and sends a group at a time. The standby is on time, behind a link that is too slow.
# It must neither take over just before a group comes, nor each time that its queue clears.
mesh:
  links:
    - {between: [r1, r0], rtt: 8ms}
    - {between: [r2, r1], rtt: 16ms}
    - {between: [r3, r0], cost: 2, rtt: 22ms}
channels:
  - path: news/one
    bitrate: 4.096kbit
    group: 500ms
    frames: 1
    keyframe: 1
    sources:
      - {name: main, at: [r2]}
      - {name: spare, at: [r3], jitter: 10ms}
viewers:
  - {at: [r2], join: 1.957s}
  - {at: [r1], join: 14.937s, budget: 10s}
faults:
  - {do: lag, sources: {name: main}, at: 13.554s, by: 2.968s}
  - {do: slow, links: [[r3, r0]], at: 13.572s, rate: 3.68kbit}
