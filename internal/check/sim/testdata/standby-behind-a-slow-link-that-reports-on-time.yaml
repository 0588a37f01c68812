# The standby's link is too slow for frames, but passes reports. A detour must be tried before that one slows too.
mesh:
  links:
    - {between: [r1, r0], rtt: 2ms}
    - {between: [r2, r1], rtt: 12ms}
    - {between: [r3, r0], rtt: 2ms}
    - {between: [r4, r3], rtt: 4ms}
    - {between: [r0, r2], rtt: 12ms}
channels:
  - path: news/one
    sources:
      - {name: main, at: [r4], skew: 384ms}
      - {name: spare, at: [r1], skew: 115ms}
viewers:
  - {at: [r4], join: 1.111s}
faults:
  - {do: lag, sources: {name: main}, at: 11.983s, for: 7.986s, by: 2.753s}
  - {do: slow, links: [[r1, r0]], at: 12.163s, rate: 1.024kbit}
  - {do: slow, links: [[r0, r2]], at: 12.644s, for: 5.661s, rate: 10.24kbit}
