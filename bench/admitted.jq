# Gives the figure of bench/capacity from its drill's report, and says why if it does not count.
(.relays[] | select(.name == "edge").metrics) as $edge
# A viewer who was refused its picture may still have its sound and captions, and is not counted.
| ($edge.hitless_subscriptions - 2 * $edge.hitless_viewers) as $admitted
| (if .outcome != "held" then "the drill's outcome is \(.outcome)"
   elif $edge.hitless_viewers_refused_total == 0 then "nobody was refused, so offer more viewers"
   elif $admitted * 0.003134 > $gbit / 2 then "they fill half of egress, which may be the limit"
   else null end) as $flaw
| "\($edge.hitless_channels_watched) channels watched, \($edge.hitless_viewers) sessions, \($edge.hitless_subscriptions) subscriptions",
  if $flaw then "no figure: \($flaw) (\($admitted / $cores | floor) a core)" else "admitted a core: \($admitted / $cores | floor)" end
