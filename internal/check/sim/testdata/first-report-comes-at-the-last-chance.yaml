# A route opens after a viewer has waited 7.6 s. Its first report has no period yet, and its frames follow it.
mesh:
  links:
    - {between: [r1, r0], rtt: 4ms}
    - {between: [r2, r1], rtt: 18ms}
channels:
  - path: news/one
    sources:
      - {name: main, at: [r0], guessed: true, stamped: true}
viewers:
  - {at: [r2], join: 18.336s}
faults:
  - {do: pause, relays: [r2], at: 11.929s, for: 7.074s}
  - {do: slow, links: [[r2, r1]], at: 12.438s, for: 22.111s, by: 260ms}
  - {do: slow, links: [[r1, r2]], at: 11.23s, for: 23.126s, by: 383ms}
