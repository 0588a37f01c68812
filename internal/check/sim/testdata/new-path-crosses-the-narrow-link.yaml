# Routing gives the source in use another path, and both cross a link that has room for one copy.
mesh:
  links:
    - {between: [r1, r0], rtt: 12ms}
    - {between: [r2, r1], rtt: 12ms}
    - {between: [r4, r0], rtt: 8ms}
    - {between: [r5, r4], rtt: 12ms}
    - {between: [r6, r0], rtt: 12ms}
    - {between: [r2, r4], rtt: 6ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r5], cost: 2}
      - {name: spare, at: [r5]}
viewers:
  - {at: [r6], join: 2.821s}
faults:
  - {do: drop, sources: {name: spare}, at: 13.325s, for: 3.867s}
  - {do: slow, links: [[r6, r0]], at: 1.052s, rate: 62.039kbit}
