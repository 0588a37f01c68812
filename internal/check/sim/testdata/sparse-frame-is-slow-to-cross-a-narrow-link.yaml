# A frame is late only by its time on a link that has just become narrow. A second copy there would cost groups.
mesh:
  links:
    - {between: [r2, r1], rtt: 38ms}
channels:
  - path: news/one
    bitrate: 4.096kbit
    group: 2s
    frames: 4
    keyframe: 1
    sources:
      - {name: spare, at: [r1]}
      - {name: third, at: [r1], skew: 186ms}
viewers:
  - {at: [r2], join: 2.914s}
faults:
  - {do: slow, links: [[r2, r1]], at: 5.526s, rate: 6.312kbit}
