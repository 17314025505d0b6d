package mutation

var securityMutations = []mutation{
	{
		"peer needs no certificate", "credentials/node.go",
		"tls.RequireAndVerifyClientCert", "tls.RequireAnyClientCert", "credentials",
	},
	{
		"any certificate of the authority is a node", "credentials/node.go",
		"return state.PeerCertificates[0].VerifyHostname(NodeName)", "return nil", "credentials",
	},
	{
		"plan runs without its privileges", "sql/session/query.go",
		"x.requirePrivileges(planned.requirements...)", "x.requirePrivileges()", "integration/auth",
	},
	{"view has no barrier", "sql/session/query.go", "x.restrictPlan(planned)", "planned", "integration/auth"},
	{"a view has the privileges of the administrator", "sql/session/authorization.go", "required.view.Owner != catalog.AdministratorID", "false", "integration/queries ViewHasOnly"},
	{"grant covers older snapshots", "sql/session/authorization.go", "x.snapshot == current.Snapshot", "true", "integration/auth"},
	{
		"privileges come from the transaction's snapshot", "sql/session/authorization.go",
		"current, err = s.engine.config.Catalog.GetCurrentSnapshot(x.ctx)", "current = x.snapshot", "integration/auth",
	},
	{
		"historical read trusts an old watermark", "sql/session/transaction.go",
		"x.refreshPrivileges(x.settings.ReadTimestamp != 0)", "x.refreshPrivileges(false)", "integration/auth",
	},
	{
		"gateway trusts a watermark of any age", "sql/catalog/privileges.go",
		"time.Duration(c.watermarkTime.Load()) < maxWatermarkAge", "time.Duration(c.watermarkTime.Load()) < time.Hour", "integration/auth",
	},
	{
		"role changes more than its own password", "sql/session/authorization.go",
		"&& !changesMore)", "&& (changesMore || !changesMore))", "integration/auth",
	},
}
