# A viewer joins a relay whose only link is coming back, with a round trip of 1.3 s. The channel is not yet unavailable.
mesh:
  links:
    - {between: [r1, r0], rtt: 4ms}
    - {between: [r2, r1], rtt: 18ms}
channels:
  - path: news/one
    sources:
      - {name: main, at: [r0]}
viewers:
  - {at: [r2], join: 18.1s}
faults:
  - {do: pause, relays: [r2], at: 11.929s, for: 6.9s}
  - {do: slow, links: [[r2, r1]], at: 12.181s, for: 22.111s, by: 260ms}
  - {do: slow, links: [[r1, r2]], at: 11.23s, for: 23.062s, by: 383ms}
