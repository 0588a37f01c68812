# The standby is asked early in a group, over a link that lags. It must not be given up just before its copy is whole.
mesh:
  links:
    - {between: [r1, r0], rtt: 18ms}
    - {between: [r2, r1], rtt: 14ms}
    - {between: [r3, r2], rtt: 6ms}
    - {between: [r4, r0], rtt: 18ms}
channels:
  - path: news/one
    sources:
      - {name: main, at: [r3]}
      - {name: spare, at: [r1], skew: 259ms, jitter: 35ms}
viewers:
  - {at: [r4], join: 202ms}
faults:
  - {do: stall, sources: {name: spare, track: video}, at: 14.192s, for: 5.769s}
  - {do: slow, links: [[r0, r4]], at: 20.961s, for: 5.342s, by: 363ms}
  - {do: truncate, sources: {name: main}, at: 24.228s}
