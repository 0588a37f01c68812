# The standby is over 500 ms late on a link that lags, but has the only copy of the group. It must not be given up as overdue.
mesh:
  links:
    - {between: [r1, r0], rtt: 4ms}
    - {between: [r2, r0], rtt: 8ms}
channels:
  - path: news/one
    sources:
      - {name: main, at: [r2]}
      - {name: spare, at: [r1], skew: 177ms}
viewers:
  - {at: [r2], join: 6.306s}
faults:
  - {do: stall, sources: {name: main, track: video}, at: 20.147s, for: 1.31s, then: jump}
  - {do: slow, links: [[r0, r2]], at: 19.884s, for: 2.526s, by: 213ms}
  - {do: slow, links: [[r0, r2]], at: 18.203s, for: 29.586s, by: 327ms}
