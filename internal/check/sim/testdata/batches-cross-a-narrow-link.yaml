# The source sends half a group at a time, and each batch waits at a link with room for one copy.
mesh:
  links:
    - {between: [r1, r0], rtt: 12ms}
    - {between: [r2, r0], rtt: 16ms}
    - {between: [r3, r1], rtt: 18ms}
    - {between: [r0, r3], rtt: 20ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r1], batch: 10}
      - {name: spare, at: [r3], cost: 2}
viewers:
  - {at: [r2], join: 1.515s}
faults:
  - {do: slow, links: [[r2, r0]], at: 6.687s, rate: 32.962kbit}
