package client

// Pending returns how many items are on their way.
func (c *Client) Pending() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.waits)
}
