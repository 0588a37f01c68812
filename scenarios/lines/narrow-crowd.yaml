about: >
  A relay without egress has 40 viewers of four tracks, on lines of three times their bitrate. Those lines drop packets
  when the viewers join, fail over and move. A relay that took that for its port's limit would refuse movers, and make some skip.
duration: 36s
mesh:
  relays: [in-a, in-b, a, b]
  links: [{between: [a, in-a]}, {between: [b, in-a]}, {between: [a, in-b]}, {between: [b, in-b]}]
channels:
  - {name: tv, tracks: [v,w,x,y], bitrate: 400kbit, sources: [{at: [in-a]}, {at: [in-b], cost: 10}]}
viewers:
  - {name: v, count: 40, at: [a], fallback: [b], join: 3s..5s, quic: 50%, line: {rate: 5Mbit, rtt: 60ms}}
faults:
  - {do: kill, relays: [in-a], at: 14s, position: 70%}
  - {do: kill, relays: [a], at: 24s, position: 60%}
