# Two starved relays never run at once. Their heartbeats wait in the sockets, so the link lasts.
mesh:
  links:
    - {between: [r1, r0], rtt: 38ms}
    - {between: [r2, r1], rtt: 18ms}
channels:
  - path: news/one
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r2], batch: 10}
      - {name: spare, at: [r1], skew: 27ms}
viewers:
  - {at: [r2], join: 1.523s}
faults:
  - {do: starve, relays: [r2], at: 13.739s, for: 3.582s, speed: 13%}
  - {do: starve, relays: [r1], at: 13.739s, for: 3.46s, speed: 13%}
  - {do: stall, sources: {name: main}, at: 13.804s}
