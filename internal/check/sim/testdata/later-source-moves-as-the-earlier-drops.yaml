# The later source moves to another ingress just as the earlier one drops. It is level with its own last connection, which must not pass for having no lag.
mesh:
  links:
    - {between: [r1, r0], rtt: 12ms}
    - {between: [r3, r0], rtt: 6ms}
    - {between: [r4, r2], rtt: 4ms}
    - {between: [r5, r4], rtt: 4ms}
    - {between: [r5, r1], rtt: 8ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r4], skew: 489ms}
      - {name: spare, at: [r2]}
viewers:
  - {at: [r3], join: 491ms}
faults:
  - {do: drain, relays: [r3], at: 11.785s, for: 9.929s}
  - {do: drop, sources: {name: spare}, at: 11.785s, for: 4.054s}
  - {do: drop, sources: {name: spare}, at: 19.952s, for: 4.266s}
  - {do: slow, links: [[r0, r1]], at: 11.785s, for: 4.72s, by: 301ms}
  - {do: move, sources: {name: main}, at: 11.785s, for: 27.729s, to: r5}

