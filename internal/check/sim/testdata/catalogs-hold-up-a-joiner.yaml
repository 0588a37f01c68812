# The catalogs of the other routes must not hold up a joiner's first groups.
mesh:
  links:
    - {between: [r2, r0], rtt: 6ms}
    - {between: [r3, r2], rtt: 6ms}
    - {between: [r4, r0], rtt: 12ms}
    - {between: [r5, r4], rtt: 12ms}
    - {between: [r4, r2], rtt: 4ms}
channels:
  - path: news/one
    bitrate: 2.048kbit
    group: 2s
    frames: 2
    keyframe: 1
    sources:
      - {name: main, at: [r0]}
      - {name: spare, at: [r5]}
viewers:
  - {at: [r3], join: 490ms}
faults:
  - {do: drain, relays: [r3], at: 13.76s, for: 512ms}
  - {do: slow, links: [[r3, r2]], at: 4.113s, rate: 5.712kbit}
