# Having waited for a route, the edge waits for its first group too.
mesh:
  links:
    - {between: [r1, r0], rtt: 4ms}
    - {between: [r4, r3], rtt: 4ms}
    - {between: [r5, r4], rtt: 12ms}
channels:
  - {path: news/one}
viewers:
  - {at: [r5], join: 4.194s}
faults:
  - {do: slow, links: [[r5, r4]], at: 11.306s, for: 10.698s, by: 354ms}
  - {do: power-off, relays: [r4], at: 12.085s, for: 3.629s}
