package console

type subscriptionRow struct {
	Name  string `json:"name"`
	State string `json:"state"`
	// LagSeconds is nil unless the subscription is enabled and has applied a change.
	LagSeconds *float64 `json:"lagSeconds"`
}

func (s *sample) describeSubscriptions(described *overview) {
	described.Subscriptions = []subscriptionRow{}
	for _, subscription := range s.subscriptions {
		row := subscriptionRow{Name: subscription.Name, State: subscription.GetState()}
		if lag, isKnown := subscription.GetLag(s.subscriptionTime); isKnown && subscription.IsEnabled {
			row.LagSeconds = new(lag.Seconds())
		}
		described.Subscriptions = append(described.Subscriptions, row)
		if subscription.Status.Error != "" {
			described.Warnings = append(described.Warnings, "Subscription "+subscription.Name+": "+subscription.Status.Error)
		}
	}
}
