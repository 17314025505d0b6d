package changefeed

import (
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pglogrepl"

	"tessel/internal/changefeed/slot"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// IdentifySystem is the command IDENTIFY_SYSTEM.
type IdentifySystem struct{}

// SnapshotAction tells what CREATE_REPLICATION_SLOT does with the slot's snapshot.
type SnapshotAction string

// The actions.
const (
	ExportSnapshot SnapshotAction = "export"
	UseSnapshot    SnapshotAction = "use"
	NoSnapshot     SnapshotAction = "nothing"
)

// CreateSlot is the command CREATE_REPLICATION_SLOT. It does not set MaxLag.
type CreateSlot struct {
	slot.Definition
	Snapshot SnapshotAction
}

// DropSlot is the command DROP_REPLICATION_SLOT.
type DropSlot struct {
	Name  string
	Waits bool
}

// StartReplication is the command START_REPLICATION.
type StartReplication struct {
	SlotName         string
	LSN              pglogrepl.LSN
	PublicationNames []string
	IsBinary         bool
}

// tokenPattern matches a quoted name, a string, a word, or any other character.
var tokenPattern = regexp.MustCompile(`"(?:[^"]|"")*"|'(?:[^']|'')*'|[^\s"',();]+|\S`)

// commandParser keeps its first error, and then yields empty tokens.
type commandParser struct {
	tokens []string
	err    error
}

// ParseCommand returns a command of the replication protocol, or nil if text is SQL.
func ParseCommand(text string) (command any, err error) {
	var parse func(*commandParser) any
	switch keyword := strings.ToUpper(tokenPattern.FindString(text)); keyword {
	case "IDENTIFY_SYSTEM":
		parse = func(*commandParser) any { return IdentifySystem{} }
	case "CREATE_REPLICATION_SLOT":
		parse = (*commandParser).parseCreateSlot
	case "DROP_REPLICATION_SLOT":
		parse = func(p *commandParser) any { return DropSlot{Name: p.takeName(), Waits: p.accept("WAIT")} }
	case "START_REPLICATION":
		parse = (*commandParser).parseStart
	case "BASE_BACKUP", "TIMELINE_HISTORY", "READ_REPLICATION_SLOT":
		return nil, sqlerror.Unsupported("the replication command %s", keyword)
	default:
		return nil, nil
	}
	const maxTokenCount = 256
	p := &commandParser{tokens: tokenPattern.FindAllString(text, maxTokenCount)[1:]}
	command = parse(p)
	if p.accept(";"); len(p.tokens) > 0 {
		p.failSyntax()
	}
	return command, p.err
}

func (p *commandParser) fail(err error) {
	if p.err == nil {
		p.tokens, p.err = nil, err
	}
}

func (p *commandParser) failSyntax() {
	if len(p.tokens) == 0 {
		p.fail(sqlerror.New(sqlerror.SyntaxError, "syntax error at end of the replication command"))
	} else {
		p.fail(sqlerror.New(sqlerror.SyntaxError, "syntax error at or near %q", p.tokens[0]))
	}
}

func (p *commandParser) accept(keyword string) bool {
	isFound := len(p.tokens) > 0 && strings.EqualFold(p.tokens[0], keyword)
	if isFound {
		p.tokens = p.tokens[1:]
	}
	return isFound
}

// takeToken returns a word in lower case, or the content of a token that is enclosed in quote.
func (p *commandParser) takeToken(quote string) (text string) {
	switch {
	case len(p.tokens) > 0 && len(p.tokens[0]) > 1 && strings.HasPrefix(p.tokens[0], quote):
		text = strings.ReplaceAll(p.tokens[0][1:len(p.tokens[0])-1], quote+quote, quote)
	case len(p.tokens) > 0 && !strings.ContainsAny(p.tokens[0], `"',();`):
		text = strings.ToLower(p.tokens[0])
	default:
		p.failSyntax()
		return ""
	}
	p.tokens = p.tokens[1:]
	return text
}

func (p *commandParser) takeName() string { return p.takeToken(`"`) }

func (p *commandParser) requireLogical() {
	if !p.accept("LOGICAL") {
		p.fail(sqlerror.Unsupported("physical replication"))
	}
}

// parseOptions calls apply for each option in a parenthesized list, if one follows. An option without a value is "true".
func (p *commandParser) parseOptions(apply func(name, value string)) {
	if !p.accept("(") {
		return
	}
	for hasMore := true; hasMore; hasMore = p.accept(",") {
		name, value := p.takeName(), "true"
		if len(p.tokens) > 0 && p.tokens[0] != "," && p.tokens[0] != ")" {
			value = p.takeToken("'")
		}
		apply(name, value)
	}
	if !p.accept(")") {
		p.failSyntax()
	}
}

func (p *commandParser) parseBool(name, value string) bool {
	parsed, err := types.ParseText(types.Bool, value, nil)
	if err != nil {
		p.fail(sqlerror.New(sqlerror.SyntaxError, "%s requires a Boolean value, not %q", name, value))
	}
	return err == nil && parsed.Bool()
}

func (p *commandParser) parseCreateSlot() any {
	command := CreateSlot{Definition: slot.Definition{Name: p.takeName(), IsTemporary: p.accept("TEMPORARY")}, Snapshot: ExportSnapshot}
	p.requireLogical()
	switch command.Plugin = p.takeName(); {
	case p.accept("NOEXPORT_SNAPSHOT"):
		command.Snapshot = NoSnapshot
	case p.accept("USE_SNAPSHOT"):
		command.Snapshot = UseSnapshot
	case p.accept("EXPORT_SNAPSHOT"):
	default:
		p.parseOptions(func(name, value string) {
			if name == "snapshot" && slices.Contains([]SnapshotAction{ExportSnapshot, UseSnapshot, NoSnapshot}, SnapshotAction(value)) {
				command.Snapshot = SnapshotAction(value)
			} else if name != "two_phase" || p.parseBool(name, value) {
				p.fail(sqlerror.Unsupported("the slot option %s = %s", name, value))
			}
		})
	}
	if p.accept("TWO_PHASE") {
		p.fail(sqlerror.Unsupported("the slot option two_phase"))
	}
	return command
}

func (p *commandParser) parseStart() any {
	var command StartReplication
	if p.accept("SLOT") {
		command.SlotName = p.takeName()
	}
	p.requireLogical()
	if lsn, err := types.ParseText(types.LSN, p.takeName(), nil); err != nil {
		p.fail(err)
	} else {
		command.LSN = pglogrepl.LSN(lsn.Int())
	}
	var version string
	p.parseOptions(func(name, value string) {
		switch name {
		case "proto_version":
			version = value
		case "publication_names":
			command.PublicationNames = p.parseNames(value)
		case "binary":
			command.IsBinary = p.parseBool(name, value)
		case "streaming", "messages": // They allow messages that the stream never has.
			p.parseBool(name, value)
		default:
			if name != "two_phase" || p.parseBool(name, value) {
				p.fail(sqlerror.Unsupported("the pgoutput option %s = %s", name, value))
			}
		}
	})
	if !slices.Contains([]string{"1", "2", "3"}, version) {
		p.fail(sqlerror.New(sqlerror.FeatureNotSupported, "the option proto_version must be 1, 2 or 3, not %q", version))
	} else if len(command.PublicationNames) == 0 {
		p.fail(sqlerror.New(sqlerror.InvalidParameterValue, "the option publication_names is missing"))
	}
	return command
}

func (p *commandParser) parseNames(text string) (names []string) {
	list := commandParser{tokens: tokenPattern.FindAllString(text, -1)}
	for hasMore := true; hasMore; hasMore = list.accept(",") {
		names = append(names, list.takeName())
	}
	if list.err != nil || len(list.tokens) > 0 {
		p.fail(sqlerror.New(sqlerror.InvalidName, "invalid publication_names syntax: %q", text))
	}
	return names
}
