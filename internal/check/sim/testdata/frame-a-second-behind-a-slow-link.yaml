# At a frame a second, a group's last frame is due a second before its end. A joiner must learn that from the first report.
mesh:
  links:
    - {between: [r1, r0], rtt: 6ms}
    - {between: [r2, r0], rtt: 12ms}
    - {between: [r3, r1], rtt: 6ms}
    - {between: [r5, r3], rtt: 14ms}
    - {between: [r5, r2], rtt: 2ms}
channels:
  - path: news/one
    bitrate: 2.048kbit
    frames: 2
    keyframe: 1
    sources:
      - {name: main, at: [r2], skew: 277ms}
      - {name: spare, at: [r5]}
      - {name: third, at: [r3]}
viewers:
  - {at: [r2], join: 14.94s}
faults:
  - {do: slow, links: [[r5, r2]], at: 16.758s, for: 5.099s, rate: 1.8432kbit}
  - {do: slow, sources: {name: main}, at: 16.208s, for: 6.529s}
