# The catalog comes back after an outage. It must not be unavailable again between its frame and its end.
mesh:
  links:
    - {between: [r1, r0], rtt: 22ms}
    - {between: [r2, r0], rtt: 10ms}
channels:
  - path: news/one
    sources:
      - {name: spare, at: [r1], skew: 268ms}
viewers:
  - {at: [r2], join: 20.522s}
faults:
  - {do: isolate, relays: [r1], at: 12.847s, for: 9.029s}
  - {do: slow, links: [[r0, r2]], at: 20.372s, for: 13.594s, by: 386ms}
  - {do: isolate, relays: [r2], at: 20.578s, for: 9.219s}
