# The first detour shares a slow link, as its first report shows. The next is tried at once.
mesh:
  links:
    - {between: [r1, r0], rtt: 6ms, jitter: 10ms}
    - {between: [r2, r0], rtt: 6ms}
    - {between: [r3, r1], rtt: 10ms}
    - {between: [r4, r2], rtt: 14ms}
    - {between: [r5, r3], rtt: 2ms}
    - {between: [r2, r3], cost: 100, rtt: 10ms}
    - {between: [r5, r0], rtt: 2ms}
    - {between: [r0, r3], rtt: 12ms}
channels:
  - path: news/one
    bitrate: 4.096kbit
    frames: 4
    keyframe: 1
    sources:
      - {name: main, at: [r4], skew: 296ms}
viewers:
  - {at: [r1], join: 30.844s}
faults:
  - {do: slow, links: [[r3, r1]], at: 13.58s, rate: 3.6864kbit}
  - {do: slow, links: [[r0, r2]], at: 31.707s, for: 3.029s, rate: 3.6864kbit}
