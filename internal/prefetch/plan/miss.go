package plan

// Miss is Lookup for a name that d's filter rules out.
func (d *directory) Miss(name []byte, byRank bool) bool {
	if filter := d.filter.Load(); filter == nil || !filter.RulesOut(name) {
		return false
	}
	if byRank {
		if d.plan.entered(d); d.traced {
			d.plan.Recorder.Missed(d.path, string(name))
		}
	}
	return true
}
