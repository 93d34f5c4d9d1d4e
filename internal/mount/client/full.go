package client

// NoteFull has the job count as Crowded from now on, also for this node's later mount processes.
func (c *Client) NoteFull() { c.cache.NoteCrowdedJob() }
