# The source drops and is soon back, without the group. The standby's copy must not wait for a change of source that viewers never saw.
mesh:
  links:
    - {between: [r1, r0], rtt: 26ms}
    - {between: [r2, r0], rtt: 10ms}
channels:
  - path: news/one
    sources:
      - {name: main, at: [r2]}
      - {name: spare, at: [r0]}
viewers:
  - {at: [r1], join: 791ms}
faults:
  - {do: slow, links: [[r2, r0]], at: 8.191s, for: 26.425s, by: 377ms}
  - {do: drop, sources: {name: spare}, at: 9.854s, for: 849ms}
  - {do: slow, links: [[r0, r2]], at: 7.848s, for: 4.406s, by: 242ms}
