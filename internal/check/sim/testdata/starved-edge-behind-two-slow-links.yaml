# An edge that is short of CPU has a slow link on both planned paths.
mesh:
  links:
    - {between: [r1, r0], rtt: 8ms}
    - {between: [r3, r1], rtt: 2ms}
    - {between: [r3, r0], rtt: 8ms}
    - {between: [r0, r7], rtt: 12ms}
    - {between: [r3, r7], rtt: 4ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: spare, at: [r3], batch: 5}
viewers:
  - {at: [r7], join: 1.556s}
faults:
  - {do: slow, links: [[r7, r3]], at: 11.957s, for: 2.037s, rate: 2.56kbit}
  - {do: starve, relays: [r7], at: 12.242s, for: 3.997s, speed: 13%}
  - {do: slow, links: [[r0, r3]], at: 8.012s, for: 8.669s, rate: 2.56kbit}
